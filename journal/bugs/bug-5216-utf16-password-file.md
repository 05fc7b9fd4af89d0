# Bug 5216: `user set` stored a UTF-16 password file raw

- **Found by** an independent test: a rotation with a file from Windows PowerShell 5 exited with 0, and neither the old nor the new password worked.
- **Cause:** The first line was taken as bytes.
- **Fix:** A new password must be UTF-8 without NUL. A login still sends any bytes, so a password that was stored from such a file keeps working with that file.
- **Test:** `test_password_file_that_is_not_utf8_is_refused`.
