#include "cli/certificates.h"
#include "cli/commands.h"

namespace vrlog::cli {
namespace {

Result<> print_paths(Result<Path> certificate) {
  const Path path = TRY(std::move(certificate));
  fmt::print("Certificate: {}\nPrivate key: {}\n", path.string(),
             Path(path).replace_extension(".key").string());
  if (const auto hosts = TRY(list_certificate_hosts(path)); !hosts.empty())
    fmt::print("Hosts: {}\n", fmt::join(hosts, ", "));
  return {};
}

Result<> run_ca(const Arguments& arguments) {
  return print_paths(
      create_authority(arguments.get_text("--dir"), arguments.get_duration("--validity")));
}

Result<> run_node(const Arguments& arguments) {
  return print_paths(
      issue_node_certificate(arguments.get_text("--dir"), NodeId(arguments.get_integer("ID")),
                             arguments.get_texts("--host"), arguments.get_duration("--validity"),
                             arguments.is_enabled("--replace-hosts")));
}

Result<> run_revoke(const Arguments& arguments) {
  const Path path =
      TRY(revoke_certificate(arguments.get_text("--dir"), arguments.get_text("FILE")));
  fmt::print(
      "Added the revocation to {}. It takes effect on each node once that file is its "
      "tls_ca_file.\n",
      path.string());
  return {};
}

Option make_directory_option() {
  return {.name = "--dir",
          .description = "The directory of the CA and the certificates that it issues.",
          .placeholder = "PATH",
          .is_required = true};
}

std::vector<Option> make_common_options(const std::string& default_validity) {
  return {make_directory_option(),
          {.name = "--validity",
           .description = "The time until the certificate expires.",
           .type = ValueType::kDuration,
           .default_value = default_validity}};
}

Command make_client_command(const std::string& role, const std::string& description) {
  return {role, description,
          join_options({{"NAME", "The holder, for the file name and the node's log."}},
                       make_common_options("365d")),
          [role](const Arguments& arguments) {
            return print_paths(issue_client_certificate(arguments.get_text("--dir"), role,
                                                        arguments.get_text("NAME"),
                                                        arguments.get_duration("--validity")));
          }};
}

}  // namespace

Command make_cert_command() {
  const std::vector<Option> node_options{
      make_positional("ID", "The node.", ValueType::kPositive),
      make_list("--host", "A name or IP address that clients connect to."),
      {"--replace-hosts", "Drop the hosts of the previous certificate.", ValueType::kFlag}};
  return {.name = "cert",
          .description = "Create a CA and TLS certificates.",
          .subcommands = {
              {"ca", "Create the CA of one cluster.", make_common_options("3650d"), run_ca},
              {"node", "Issue or renew a node's certificate.",
               join_options(node_options, make_common_options("365d")), run_node},
              make_client_command("admin", "Issue or renew a certificate for the whole admin API."),
              make_client_command("monitor",
                                  "Issue or renew a certificate for status and metrics only."),
              {"revoke",
               "Revoke a certificate, and every other one with its key.",
               {make_positional("FILE", "The certificate."), make_directory_option()},
               run_revoke}}};
}

}  // namespace vrlog::cli
