# Bug 5217: the packaged `node.toml` named pages that the package lacks

- **Found by** an independent test: two paths in its comments were missing from the unpacked package.
- **Cause:** The pages are in `reference/` and `operating/`, and no test read the comments.
- **Fix:** The comments have those paths.
- **Test:** `test_package_has_the_pages_that_its_configuration_names`.
