#pragma once

#include <deque>

#include "environment/world.h"
#include "kafka/protocol/frame.h"

namespace vrlog::kafka {

inline auto get_first_partition(const auto& response) {
  return response.topics.at(0).partitions.at(0);
}

// One client connection on a simulated network. Responses must arrive in request order.
class TestConnection : public io::StreamHandler {
 public:
  TestConnection(environment::World& world, io::EventLoop& loop, const io::Address& address)
      : stream(loop.get_network().connect_to(address, io::StreamKind::kClient, *this)),
        world_(world) {}

  template <typename Request>
  void send_request(const Request& request,
                    protocol::ApiVersion version = Request::kApi.max_version) {
    stream->write_buffer(protocol::encode_request(request, version, sent_count_++, client_id));
  }

  Buffer receive_frame() {
    CHECK(world_.run_until([&] { return !frames.empty(); }), "is_closed={}", is_closed);
    Buffer frame = std::move(frames.front());
    frames.pop_front();
    return frame;
  }

  template <typename Request>
  auto receive_response(protocol::ApiVersion version = Request::kApi.max_version) {
    return protocol::decode_response<Request>(receive_frame(), version, received_count_++).value();
  }

  template <typename Request>
  auto call_broker(const Request& request,
                   protocol::ApiVersion version = Request::kApi.max_version) {
    send_request(request, version);
    return receive_response<Request>(version);
  }

  // Accounts for a request that has no response.
  void skip_response() { ++received_count_; }

  bool wait_until_closed(Duration timeout = 1s) {
    return world_.run_until([&] { return is_closed; }, timeout);
  }

  std::size_t handle_input(Bytes input) override {
    Bytes rest = input;
    for (auto size = protocol::peek_frame_size(rest); size && *size <= rest.size();
         size = protocol::peek_frame_size(rest)) {
      frames.push_back(Buffer::copy_from(rest.first(*size)));
      rest = rest.subspan(*size);
    }
    return input.size() - rest.size();
  }

  void handle_close(const Error& /*reason*/) override { is_closed = true; }

  std::unique_ptr<io::Stream> stream;
  std::string client_id = "test";
  std::deque<Buffer> frames;
  bool is_closed = false;

 private:
  environment::World& world_;
  std::int32_t sent_count_ = 0;
  std::int32_t received_count_ = 0;
};

}  // namespace vrlog::kafka
