#include <openssl/pem.h>
#include <openssl/ssl.h>

#include "io/linux/linux_socket.h"
#include "io/linux/tls_context.h"
#include "loop_fixture.h"

namespace vrlog::io {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;

Buffer seal_text(RecordCipher& cipher, ContentType type, std::string_view text) {
  BufferBuilder record;
  record.extend(kRecordHeaderSize);
  record.append(to_bytes(text));
  cipher.seal_record(type, record, 0);
  return record.finish();
}

// Writes a key and a self-signed certificate, which is its own authority, to one file.
std::string write_certificate(const std::string& path, const std::string& name) {
  const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::shared_ptr<X509> certificate(X509_new(), X509_free);
  X509_NAME* subject = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(subject, "CN", MBSTRING_ASC, to_bytes(name).data(), -1, -1, 0);
  X509_set_issuer_name(certificate.get(), subject);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), EVP_sha256());
  const std::shared_ptr<BIO> file(BIO_new_file(path.c_str(), "w"), BIO_free);
  PEM_write_bio_X509(file.get(), certificate.get());
  PEM_write_bio_PrivateKey(file.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  return path;
}

class TlsStreamTest : public ConnectionFixture {
 protected:
  static LoopOptions make_options(const std::string& own_file, const std::string& trusted_file,
                                  TlsVerification verification = TlsVerification::kMutual) {
    return {.client_tls =
                TlsContext::load_context({trusted_file, own_file, own_file}, verification).value()};
  }

  // Returns the client's close reason.
  std::string expect_refusal() {
    client.stream->write_bytes(to_bytes("secret"));
    server.stream->write_bytes(to_bytes("secret"));
    EXPECT_TRUE(run_until([&] { return client.close_reason && server.close_reason; }));
    EXPECT_EQ(client.input + server.input, "");
    EXPECT_EQ(client.close_reason->code, ErrorCode::kPermissionDenied);
    return client.close_reason->message;
  }

  TemporaryDirectory directory;
  std::string client_file = write_certificate(directory.get_path("client.pem"), "node-1");
  std::string server_file = write_certificate(directory.get_path("server.pem"), "localhost");
};

TEST_F(TlsStreamTest, SendsLargeOutputOverSeveralIterations) {
  connect_streams(make_options(client_file, server_file), make_options(server_file, client_file));
  client.stream->write_bytes(to_bytes("request"));
  ASSERT_TRUE(run_until([&] { return server.input == "request"; }));
  expect_large_output_in_slices();
}

TEST_F(TlsStreamTest, ContinuesAfterEachExportUnderLoad) {
  connect_streams(make_options(client_file, server_file), make_options(server_file, client_file));
  const std::string expected = make_pattern(12'000'000);
  client.stream->write_bytes(to_bytes(expected));
  server.stream->write_bytes(to_bytes(expected));
  ASSERT_TRUE(run_until([&] { return !server.input.empty(); }));
  int partial_record_count = 0;
  ASSERT_TRUE(run_until([&] {
    std::unique_ptr<Socket> socket = server.stream->detach_socket();
    std::unique_ptr<TlsSession>& session = dynamic_cast<LinuxSocket&>(*socket).tls;
    const TlsState state = TlsSession::export_session(std::move(session));
    partial_record_count += state.partial_record.empty() ? 0 : 1;
    session = TlsSession::import_session(state).value();
    server.stream = server_loop->get_network().attach_socket(std::move(socket), server);
    return server.input.size() >= expected.size() && client.input.size() >= expected.size();
  }));
  EXPECT_GT(partial_record_count, 0);
  EXPECT_TRUE(server.input == expected && client.input == expected);
  EXPECT_EQ(server.stream->get_certificate_name(), "node-1");
  EXPECT_EQ(client.stream->get_certificate_name(), "localhost");
}

TEST_F(TlsStreamTest, CompletesHandshakeThatIsDetachedAfterEachIteration) {
  connect_streams(make_options(client_file, server_file), make_options(server_file, client_file));
  client.stream->write_bytes(to_bytes("request"));
  server.stream->write_bytes(to_bytes("response"));
  ASSERT_TRUE(run_until([&] {
    server.stream =
        server_loop->get_network().attach_socket(server.stream->detach_socket(), server);
    return server.input == "request" && client.input == "response";
  }));
  EXPECT_EQ(server.stream->get_certificate_name(), "node-1");
}

TEST_F(TlsStreamTest, RefusesUntrustedMissingAndMisnamedCertificates) {
  const LoopOptions host_verifier = make_options("", server_file, TlsVerification::kServerHost);
  connect_streams(make_options(client_file, client_file), make_options(server_file, client_file));
  EXPECT_THAT(expect_refusal(), HasSubstr("self-signed"));
  connect_streams(make_options(client_file, server_file), make_options(server_file, server_file));
  EXPECT_THAT(expect_refusal(), HasSubstr("unknown CA"));
  connect_streams(host_verifier, make_options(server_file, client_file), "localhost");
  EXPECT_THAT(expect_refusal(), HasSubstr("alert"));
  connect_streams(host_verifier, make_options(server_file, "", TlsVerification::kServerHost));
  EXPECT_THAT(expect_refusal(), HasSubstr("IP address mismatch"));
}

TEST_F(TlsStreamTest, DeliversRetainedInputBeforeCloseNotify) {
  connect_streams(make_options(client_file, server_file), make_options(server_file, client_file));
  server.stream->write_bytes(to_bytes("ready"));
  ASSERT_TRUE(run_until([&] { return client.input == "ready"; }));
  server.message_size = 3;
  server.on_input = [&] { server.stream->set_input_paused(server.input.empty()); };
  client.stream->write_bytes(to_bytes("last"));
  client.stream.reset();
  ASSERT_TRUE(run_until([&] { return server.input == "las"; }));
  server.message_size = 1;
  server.stream->set_input_paused(false);
  ASSERT_TRUE(run_until([&] { return server.close_reason.has_value(); }));
  EXPECT_EQ(server.input, "last");
}

TEST_F(TlsStreamTest, KeyUpdateRequestsDoNotGrowBacklog) {
  connect_streams();
  const TrafficState traffic{.secret = Buffer::copy_from(std::array<std::uint8_t, 32>{})};
  std::unique_ptr<Socket> socket = server.stream->detach_socket();
  dynamic_cast<LinuxSocket&>(*socket).tls =
      TlsSession::import_session({.cipher_suite = 0x1301, .receiving = traffic, .sending = traffic})
          .value();
  server.stream = server_loop->get_network().attach_socket(std::move(socket), server);
  client.stream->set_input_paused(true);
  server.stream->write_bytes(to_bytes(make_pattern(30'000'000)));
  // Encryption enlarges the output, and takes one iteration for each 256 KiB.
  ASSERT_TRUE(run_until([iteration_count = 0]() mutable { return ++iteration_count > 200; }));
  RecordCipher cipher = RecordCipher::create_cipher(0x1301, traffic).value();
  std::size_t previous_size = SIZE_MAX;
  for (std::size_t count = 1; count <= 100; ++count) {
    client.stream->write_buffer(seal_text(cipher, ContentType::kHandshake, "\x18\0\0\1\1"sv));
    cipher.update_secret();
    client.stream->write_buffer(seal_text(cipher, ContentType::kApplicationData, "x"));
    ASSERT_TRUE(run_until([&] { return server.input.size() == count; }));
    const std::size_t size = server.stream->get_queued_output_size();
    ASSERT_LE(size, std::exchange(previous_size, size));
  }
}

TEST_F(TlsStreamTest, AdoptsTheLoadedCertificateAlthoughItsFileChanges) {
  const auto context = make_options(server_file, client_file).client_tls;
  write_certificate(server_file, "renewed");
  const auto renewed = make_options(server_file, client_file).client_tls;
  std::filesystem::resize_file(server_file, 10);
  const auto truncated =
      TlsContext::load_context({client_file, server_file, server_file}, TlsVerification::kMutual);
  EXPECT_THAT(truncated.error().message, HasSubstr(server_file));
  EXPECT_EQ(context->get_certificate_name(), "localhost");
  context->adopt_certificates(*renewed);
  EXPECT_EQ(context->get_certificate_name(), "renewed");
}

TEST_F(TlsStreamTest, ClientSkipsSessionTicketsOfLibssl) {
  const auto session = make_options(client_file, server_file).client_tls->create_client_session("");
  const OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_server_method()));
  const OpenSslPointer<SSL> peer(SSL_new(context.get()));
  SSL_use_certificate_chain_file(peer.get(), server_file.c_str());
  SSL_use_PrivateKey_file(peer.get(), server_file.c_str(), SSL_FILETYPE_PEM);
  SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_accept_state(peer.get());
  ASSERT_GT(SSL_get_num_tickets(peer.get()), 0);
  BufferBuilder plaintext;
  for (int round_trip = 0; round_trip < 2; ++round_trip) {
    BufferBuilder records;
    session->encrypt_output({}, records);
    BIO_write(SSL_get_rbio(peer.get()), records.data(), static_cast<int>(records.size()));
    SSL_write(peer.get(), "data", 4);
    for (std::uint8_t byte = 0; BIO_read(SSL_get_wbio(peer.get()), &byte, 1) == 1;) {
      ASSERT_TRUE(session->decrypt_input({&byte, 1}, plaintext));
    }
  }
  EXPECT_EQ(to_string_view(plaintext), "data");
}

// A TlsSession as the server of libssl's own record layer.
class TlsInteroperabilityTest : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override { perform_handshake(); }

  // The client's Finished message is left in its output.
  void perform_handshake() {
    const std::string file = write_certificate(directory.get_path("server.pem"), "localhost");
    const auto context = TlsContext::load_context({file, file, file}, TlsVerification::kServerHost);
    server = context.value()->create_server_session();
    SSL_set_ciphersuites(client.get(), GetParam());
    SSL_set_block_padding(client.get(), 256);
    SSL_set_bio(client.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_connect(client.get());
    ASSERT_TRUE(server->decrypt_input(take_client_records(), server_input));
    send_to_client("");
    ASSERT_EQ(SSL_connect(client.get()), 1);
  }

  std::vector<std::uint8_t> take_client_records() {
    std::vector<std::uint8_t> records(BIO_pending(SSL_get_wbio(client.get())));
    BIO_read(SSL_get_wbio(client.get()), records.data(), static_cast<int>(records.size()));
    return records;
  }

  // Returns what the client has read.
  std::string send_to_client(const std::string& text) {
    BufferBuilder records;
    server->encrypt_output(std::array{to_bytes(text)}, records);
    BIO_write(SSL_get_rbio(client.get()), records.data(), static_cast<int>(records.size()));
    std::string input;
    std::array<char, 4096> buffer{};
    for (std::size_t size = 0;
         SSL_read_ex(client.get(), buffer.data(), buffer.size(), &size) == 1;) {
      input.append(buffer.data(), size);
    }
    return input;
  }

  TemporaryDirectory directory;
  OpenSslPointer<SSL_CTX> client_context{SSL_CTX_new(TLS_client_method())};
  OpenSslPointer<SSL> client{SSL_new(client_context.get())};
  std::unique_ptr<TlsSession> server;
  BufferBuilder server_input;
};

TEST_P(TlsInteroperabilityTest, SurvivesFragmentsKeyUpdatesAndExports) {
  for (const std::size_t fragment_size : {1, 2, 5, 6, 4099, 1'000'000}) {
    const std::string expected = make_pattern((2 * kMaxRecordContentSize) - 1 + fragment_size);
    SSL_key_update(client.get(), fragment_size % 2 == 0 ? SSL_KEY_UPDATE_REQUESTED
                                                        : SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_write(client.get(), expected.data(), static_cast<int>(expected.size()));
    const std::vector<std::uint8_t> records = take_client_records();
    for (Bytes remainder = records; !remainder.empty();) {
      const Bytes fragment = remainder.first(std::min(fragment_size, remainder.size()));
      ASSERT_TRUE(server->decrypt_input(fragment, server_input));
      remainder = remainder.subspan(fragment.size());
    }
    EXPECT_TRUE(to_string_view(server_input.finish()) == expected);
    EXPECT_TRUE(send_to_client(expected) == expected);
    server = TlsSession::import_session(TlsSession::export_session(std::move(server))).value();
  }
  server->request_close();
  send_to_client("");
  EXPECT_EQ(SSL_get_shutdown(client.get()), SSL_RECEIVED_SHUTDOWN);
}

TEST_P(TlsInteroperabilityTest, RejectsEveryChangedByteAndReplay) {
  ASSERT_TRUE(server->decrypt_input(take_client_records(), server_input));
  const TlsState state = TlsSession::export_session(std::move(server));
  SSL_write(client.get(), "record", 6);
  const std::vector<std::uint8_t> record = take_client_records();
  for (std::size_t index = 0; index < record.size(); ++index) {
    std::vector<std::uint8_t> changed = record;
    changed[index] ^= 1U;
    changed.resize(1024);
    EXPECT_FALSE(TlsSession::import_session(state).value()->decrypt_input(changed, server_input));
    ASSERT_EQ(server_input.size(), 0) << "index=" << index;
  }
  server = TlsSession::import_session(state).value();
  EXPECT_TRUE(server->decrypt_input(record, server_input));
  EXPECT_FALSE(server->decrypt_input(record, server_input));
  EXPECT_EQ(to_string_view(server_input), "record");
}

TEST_P(TlsInteroperabilityTest, SendsAlertAndAcceptsNothingAfterChangedRecord) {
  ASSERT_TRUE(server->decrypt_input(take_client_records(), server_input));
  SSL_write(client.get(), "first", 5);
  std::vector<std::uint8_t> record = take_client_records();
  record.back() ^= 1U;
  EXPECT_FALSE(server->decrypt_input(record, server_input));
  SSL_write(client.get(), "second", 6);
  EXPECT_FALSE(server->decrypt_input(take_client_records(), server_input));
  EXPECT_EQ(server_input.size(), 0);
  EXPECT_FALSE(server->can_export());
  server->request_close();
  send_to_client("");
  EXPECT_THAT(take_openssl_error(), HasSubstr("alert bad record mac"));
}

TEST_P(TlsInteroperabilityTest, HonorsMaxFragmentLength) {
  client.reset(SSL_new(client_context.get()));
  SSL_set_tlsext_max_fragment_length(client.get(), TLSEXT_max_fragment_length_512);
  perform_handshake();
  ASSERT_TRUE(server->decrypt_input(take_client_records(), server_input));
  server = TlsSession::import_session(TlsSession::export_session(std::move(server))).value();
  const std::string expected = make_pattern(5000);
  EXPECT_TRUE(send_to_client(expected) == expected);
}

TEST_P(TlsInteroperabilityTest, UpdatesKeyBeforeUsageLimit) {
  ASSERT_TRUE(server->decrypt_input(take_client_records(), server_input));
  TlsState state = TlsSession::export_session(std::move(server));
  state.sending.sequence = (1U << 23U) - 1;
  server = TlsSession::import_session(state).value();
  std::swap(state.sending, state.receiving);
  BufferBuilder records;
  for (const char* text : {"a", "b", "c"})
    server->encrypt_output(std::array{to_bytes(text)}, records);
  BufferBuilder plaintext;
  EXPECT_TRUE(TlsSession::import_session(state).value()->decrypt_input(records, plaintext));
  EXPECT_EQ(to_string_view(plaintext), "abc");
  EXPECT_EQ(TlsSession::export_session(std::move(server)).sending.sequence, 2);
}

TEST_P(TlsInteroperabilityTest, RejectsInvalidAuthenticRecords) {
  using enum ContentType;
  using Records = std::vector<std::pair<ContentType, std::string_view>>;
  ASSERT_TRUE(server->decrypt_input(take_client_records(), server_input));
  const TlsState state = TlsSession::export_session(std::move(server));
  const auto key_update = "\x18\0\0\1\0"sv;
  const auto get_error = [&](const Records& records) {
    RecordCipher cipher = RecordCipher::create_cipher(state.cipher_suite, state.receiving).value();
    BufferBuilder input;
    for (const auto& [type, text] : records) {
      input.append(seal_text(cipher, type, text));
      if (text == key_update) cipher.update_secret();
    }
    const Result<> result =
        TlsSession::import_session(state).value()->decrypt_input(input, server_input);
    return result ? "" : result.error().message;
  };
  EXPECT_EQ(get_error({{kHandshake, key_update.substr(0, 2)}, {kHandshake, key_update.substr(2)}}),
            "");
  EXPECT_EQ(get_error(Records(32, {kHandshake, key_update})), "");
  for (const Records& records :
       {Records(33, {kHandshake, key_update}),
        Records{{kHandshake, key_update.substr(0, 2)}, {kApplicationData, "interleaved"}},
        Records{{kHandshake, "\x18\0\0\1\0\x18"sv}}, Records{{kHandshake, "\4\0\0\0"sv}},
        Records{{kHandshake, ""}}, Records{{ContentType{}, "\0\0"sv}}}) {
    EXPECT_THAT(get_error(records), HasSubstr("unexpected"));
  }
  EXPECT_THAT(get_error({{kHandshake, "\x18\0\0\1\2"sv}}), HasSubstr("illegal parameter"));
  EXPECT_THAT(get_error({{kAlert, "\1"}}), HasSubstr("decode error"));
  EXPECT_THAT(get_error({{kApplicationData, make_pattern(kMaxRecordContentSize + 1)}}),
              HasSubstr("record overflow"));
  EXPECT_EQ(server_input.size(), 0);
}

INSTANTIATE_TEST_SUITE_P(Suites, TlsInteroperabilityTest,
                         testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                         "TLS_CHACHA20_POLY1305_SHA256"));

}  // namespace
}  // namespace vrlog::io
