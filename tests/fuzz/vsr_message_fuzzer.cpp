// Feeds one replica a sequence of frames with valid checksums, between other events. Peers are
// trusted to follow the protocol, but no frame may abort the process.
#include "base/log.h"
#include "vsr/replica.h"

namespace vrlog::vsr {
namespace {

constexpr GroupId kGroup{};

class FuzzedHost final : private Effects {
 public:
  explicit FuzzedHost(Bytes input)
      : input_(input), replica_({.offset_block_size = 64}, *this, make_boot_state()) {}

  void run_input() {
    replica_.start_protocol(now_);
    while (!input_.empty()) {
      run_event();
      while (replica_.take_committed_entry() != nullptr) {
      }
      replica_.get_status();
    }
  }

 private:
  void send_frame(NodeId /*node*/, const Buffer& /*frame*/) override {}
  void write_entry(const format::Entry& entry) override {
    ++pending_entry_count_;
    known_ids_.push_back(entry.get_id());
  }
  void write_state(const format::DurableState& /*state*/) override { is_state_pending_ = true; }
  void request_state_transfer(NodeId /*donor*/) override {}

  std::uint32_t read_integer(std::size_t bound) {
    if (input_.empty()) return 0;
    return std::exchange(input_, input_.subspan(1)).front() % bound;
  }

  format::EntryId read_id() { return known_ids_[read_integer(known_ids_.size())]; }
  format::EpochView read_view() {
    return {.epoch = MembershipEpoch{read_integer(3)}, .view = View{read_integer(5)}};
  }

  format::Membership read_membership(MembershipEpoch epoch) {
    format::Membership membership{.epoch = epoch};
    for (std::uint32_t id = 1 + read_integer(3); id > 0; --id) {
      membership.members.push_back({.node = NodeId{id}});
    }
    return membership;
  }

  BootState make_boot_state() {
    return {.durable = make_founder_state(kGroup, {.node = NodeId{1}}, read_membership({}),
                                          format::kFormat1),
            .is_new = read_integer(2) == 0};
  }

  Buffer read_entry() {
    const format::EntryId parent = read_id();
    format::EntryContent content{.prepared_in = read_view(),
                                 .op = parent.op + 1,
                                 .parent = parent.checksum,
                                 .end_offset = Offset{read_integer(256)},
                                 .kind = static_cast<format::EntryKind>(read_integer(6))};
    content.body =
        content.kind == format::EntryKind::kReconfigure
            ? format::encode_value(read_membership(content.prepared_in.epoch + 1), format::kFormat1)
            : format::encode_value(FormatVersion(read_integer(3)), format::kFormat1);
    const format::Entry entry = format::make_entry(content, format::kFormat1);
    known_ids_.push_back(entry.get_id());
    return entry.frame;
  }

  Heartbeat read_heartbeat() {
    Heartbeat heartbeat{.boot_id = read_integer(2),
                        .sequence = ++sequence_,
                        .echoed_nonce = read_integer(5),
                        .hears_receiver = true,
                        .view = read_view(),
                        .requests_view_change = read_integer(2) == 1,
                        .can_acknowledge = true,
                        .vote_scope = static_cast<VoteScope>(read_integer(3)),
                        .candidacy = static_cast<Candidacy>(read_integer(3)),
                        .commit = read_id()};
    const std::uint32_t choice = read_integer(4);
    if (choice == 1) heartbeat.view_message = StartView{.head = read_id()};
    if (choice == 2) heartbeat.view_message = StartViewOk{.head = read_id()};
    if (choice == 3) {
      heartbeat.view_message = DoViewChange{.log_view = read_view(), .head = read_id()};
    }
    return heartbeat;
  }

  Buffer read_frame() {
    const auto encode_message = [](const auto& message) {
      return format::encode_frame(message, format::kFormat1);
    };
    switch (read_integer(5)) {
      case 0:
        return encode_message(read_heartbeat());
      case 1:
        return encode_message(Prepare{.commit = read_id().op, .entry = read_entry()});
      case 2:
        return encode_message(PrepareOk{.view = read_view(), .head = read_id()});
      case 3:
        return encode_message(Entries{.request_id = read_integer(8),
                                      .commit = Op{read_integer(16)},
                                      .entries = {read_entry(), read_entry()}});
      default:
        BufferBuilder frame;
        frame.extend(format::kEnvelopeSize);
        const std::size_t size = std::min<std::size_t>(read_integer(256), input_.size() / 2);
        frame.append(std::exchange(input_, input_.subspan(size)).first(size));
        format::write_envelope(frame, Heartbeat::kFrameType + read_integer(6), format::kFormat1);
        return frame.finish();
    }
  }

  void run_event() {
    switch (read_integer(8)) {
      case 0:
        replica_.handle_entries_durable(std::exchange(pending_entry_count_, 0), now_);
        if (std::exchange(is_state_pending_, false)) replica_.handle_state_durable(now_);
        break;
      case 1:
        replica_.handle_tick(now_ += kHeartbeatInterval);
        replica_.trim_cache(0);
        break;
      case 2:
        if (replica_.can_propose() && replica_.reserve_offsets(1, now_)) {
          replica_.propose_entry(format::EntryKind::kCommand, {}, 1, now_);
        }
        break;
      default:
        const format::Frame frame = format::parse_frame(read_frame()).value();
        if (peek_group(frame))
          (void)replica_.handle_frame(NodeId{1 + read_integer(4)}, frame, now_);
    }
  }

  Bytes input_;
  std::vector<format::EntryId> known_ids_{format::EntryId{}};
  std::size_t pending_entry_count_ = 0;
  bool is_state_pending_ = false;
  std::uint64_t sequence_ = 0;
  MonotonicTime now_;
  Replica replica_;
};

}  // namespace
}  // namespace vrlog::vsr

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  vrlog::set_log_level(vrlog::LogLevel::kOff);
  vrlog::vsr::FuzzedHost({data, size}).run_input();
  return 0;
}
