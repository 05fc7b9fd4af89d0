add_test(NAME mutation_patches_apply WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
         COMMAND sh -c "for path in tests/mutation/*.patch; do
                          echo $path; patch --dry-run --force --strip 1 <$path || exit 1
                        done")
