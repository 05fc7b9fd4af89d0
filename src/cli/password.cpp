#include "cli/password.h"

#include <openssl/evp.h>

#include <array>
#include <fstream>

#include "cli/files.h"
#include "kafka/protocol/utf8.h"

namespace vrlog::cli {

Option make_password_option() {
  return {.name = "--password-file",
          .description = "A file whose first line is the password. Default: ask on the terminal.",
          .placeholder = "PATH",
          .environment_variable = "VRLOG_PASSWORD_FILE"};
}

Result<std::string> read_password_file(const std::string& path) {
  const std::string text = TRY(read_text_file(path));
  return text.substr(0, text.find_first_of("\r\n"));
}

Result<std::string> read_password(const Arguments& arguments, bool is_new) {
  if (arguments.has_value("--password-file")) {
    const std::string path = arguments.get_text("--password-file");
    std::string password = TRY(read_password_file(path));
    // Clients send a password as UTF-8, and SASL/PLAIN separates its fields with NUL.
    if (is_new &&
        (password.find('\0') != std::string::npos || !kafka::protocol::is_valid_utf8(password))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the first line of --password-file={:?} is not UTF-8 text; save the file "
                        "as UTF-8",
                        path);
    }
    return password;
  }
  std::array<char, 1024> password{};
  // Without a terminal, OpenSSL would consume standard input.
  if (!std::ifstream("/dev/tty")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot read a password from the terminal; pass --password-file");
  }
  if (EVP_read_pw_string(password.data(), password.size() - 1, "Password: ", is_new ? 1 : 0) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "the password was not entered{}",
                      is_new ? " identically twice" : "");
  }
  return password.data();
}

}  // namespace vrlog::cli
