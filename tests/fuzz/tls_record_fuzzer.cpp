// Feeds an established TlsSession authentic records of any content, mixed with raw bytes.
#include "io/linux/tls_session.h"

namespace vrlog::io {
namespace {

void run_input(Bytes input) {
  const TrafficState traffic{.secret = Buffer::copy_from(std::array<std::uint8_t, 32>{})};
  const TlsState state{.cipher_suite = 0x1301, .receiving = traffic, .sending = traffic};
  const auto session = TlsSession::import_session(state).value();
  RecordCipher sender = RecordCipher::create_cipher(state.cipher_suite, traffic).value();
  std::string sent;
  BufferBuilder received;
  for (bool is_open = true; is_open && input.size() >= 3;) {
    const std::uint8_t type = input[0];
    const Bytes content = input.subspan(3, std::min<std::size_t>(input[1], input.size() - 3));
    BufferBuilder record;
    if (type < 128) record.extend(kRecordHeaderSize);
    record.append(content);
    if (type < 128) sender.seal_record(ContentType{type == 0 ? std::uint8_t{1} : type}, record, 0);
    if (type == 255) sender.update_secret();
    if (ContentType{type} == ContentType::kApplicationData) sent += to_string_view(content);

    const std::size_t split = input[2] % (record.size() + 1);
    is_open = session->decrypt_input(Bytes(record).first(split), received) &&
              session->decrypt_input(Bytes(record).subspan(split), received);
    session->encrypt_output({}, record);
    input = input.subspan(3 + content.size());
  }
  CHECK(received.size() <= sent.size(), "the session returned data that was never sealed");
}

}  // namespace
}  // namespace vrlog::io

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  vrlog::io::run_input({data, size});
  return 0;
}
