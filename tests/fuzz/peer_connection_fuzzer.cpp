// Sends raw bytes, and arbitrary bodies in valid envelopes, to a PeerNetwork on two connections.
#include "../unit/net/test_peer.h"
#include "base/log.h"
#include "net/messages.h"

namespace vrlog::net {
namespace {

struct Sender final : io::StreamHandler {
  std::unique_ptr<io::Stream> stream;

  std::size_t handle_input(Bytes input) override { return input.size(); }
  void handle_close(const Error& /*reason*/) override { stream.reset(); }
};

Buffer make_output(std::uint8_t kind, Bytes body) {
  if (kind == 0) return Buffer::copy_from(body);
  if (kind == 6) {
    const Hello hello{make_identity(2), 0, static_cast<Lane>(body.size() % 3)};
    return format::encode_frame(hello, kHandshakeVersion);
  }
  BufferBuilder frame;
  frame.extend(format::kEnvelopeSize);
  frame.append(body);
  format::write_envelope(frame,
                         kind == 7 ? NumberedFrame::kFrameType : Hello::kFrameType + (kind - 1),
                         kHandshakeVersion);
  return frame.finish();
}

void run_input(Bytes input) {
  set_log_level(LogLevel::kOff);
  environment::World world;
  io::EventLoop& loop = world.add_machine("host-1").start_process().get_loop();
  TestPeer peer(make_identity(1), loop);
  peer.should_echo = true;
  std::array<Sender, 2> senders;
  while (input.size() >= 2) {
    const std::uint8_t selector = input[0];
    const Bytes body = input.subspan(2, std::min<std::size_t>(input[1], input.size() - 2));
    input = input.subspan(2 + body.size());
    Sender& sender = senders.at(selector / 8 % 2);
    if (!sender.stream) {
      sender.stream =
          loop.get_network().connect_to(make_address(NodeId{1}), io::StreamKind::kPeer, sender);
    }
    sender.stream->write_buffer(make_output(selector % 8, body));
    if (selector / 16 % 2 == 1) peer.send_next(2);
    if (selector / 32 % 2 == 1) world.run_for(1ms);
  }
  world.run_for(10s);
  CHECK(peer.network->get_statistics().connection_count == 0, "a silent connection stayed open");
}

}  // namespace
}  // namespace vrlog::net

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  vrlog::net::run_input({data, size});
  return 0;
}
