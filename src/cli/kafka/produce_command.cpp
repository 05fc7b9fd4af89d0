#include <absl/strings/str_split.h>
#include <poll.h>
#include <unistd.h>

#include "cli/commands.h"
#include "cli/kafka/producer.h"

namespace vrlog::cli {
namespace {

constexpr std::size_t kReadSize = 64 << 10;
// A longer line gets a batch of its own.
constexpr std::size_t kMaxBatchSize = 256 << 10;
// The batches that are sent together stay below max_request_size of the small profile.
constexpr std::size_t kMaxPendingSize = 2 << 20;
// Upper bounds of the encoded sizes, without keys and values.
constexpr std::size_t kRecordOverhead = 16;
constexpr std::size_t kBatchOverhead = 80;
// Input that arrives within this time of a read is sent with it.
constexpr Duration kLinger = 5ms;

// Appends up to about kMaxPendingSize bytes to input. Returns false at the end of standard input.
Result<bool> read_standard_input(std::string& input) {
  std::string chunk(kReadSize, '\0');
  std::optional<std::chrono::steady_clock::time_point> deadline;
  while (const ssize_t size = read(STDIN_FILENO, chunk.data(), chunk.size())) {
    if (size < 0) return make_error(ErrorCode::kIo, "standard input: {}", std::strerror(errno));
    input.append(chunk, 0, size);
    const auto now = std::chrono::steady_clock::now();
    deadline = deadline.value_or(now + kLinger);
    pollfd request{.fd = STDIN_FILENO, .events = POLLIN};
    const int timeout_ms = std::max<int>((*deadline - now) / 1ms, 0);
    if (input.size() >= kMaxPendingSize || poll(&request, 1, timeout_ms) <= 0) return true;
  }
  return false;
}

// The hash of the Java client's default partitioner: 32-bit MurmurHash2 with Kafka's seed.
std::uint32_t hash_key(std::string_view key) {
  constexpr std::uint32_t kMultiplier = 0x5bd1e995;
  Bytes bytes = to_bytes(key);
  std::uint32_t hash = 0x9747b28c ^ bytes.size();
  for (; bytes.size() >= 4; bytes = bytes.subspan(4)) {
    const std::uint32_t word = boost::endian::load_little_u32(bytes.data()) * kMultiplier;
    hash = (hash * kMultiplier) ^ ((word ^ (word >> 24U)) * kMultiplier);
  }
  for (std::size_t index = 0; index < bytes.size(); ++index) hash ^= bytes[index] << (8 * index);
  if (!bytes.empty()) hash *= kMultiplier;
  hash = (hash ^ (hash >> 13U)) * kMultiplier;
  return (hash ^ (hash >> 15U)) & INT32_MAX;
}

class LineProducer {
 public:
  LineProducer(KafkaClient client, const Arguments& arguments)
      : client_(std::move(client)), arguments_(arguments) {}

  Result<> start_session() {
    partition_count_ = TRY(client_.get_partition_count(topic_));
    max_line_size_ = TRY(client_.get_max_batch_size(topic_));
    max_batch_size_ = std::min(kMaxBatchSize, max_line_size_);
    if (arguments_.has_value("--partition")) {
      fixed_partition_ = TRY(client_.resolve_position(topic_, arguments_, "0")).begin()->first;
    }
    return producer_.acquire_producer_id();
  }

  Result<> copy_standard_input() {
    std::string input;
    for (bool is_open = true; is_open;) {
      is_open = TRY(read_standard_input(input));
      std::string_view text = input;
      while (!text.empty()) {
        const std::string_view line = text.substr(0, text.find('\n'));
        if (line.size() > max_line_size_) {
          TRY(flush_records());
          return make_error(ErrorCode::kInvalidArgument, "line {} exceeds the limit of {} bytes",
                            acknowledged_count_ + 1, max_line_size_);
        }
        if (is_open && line.size() == text.size()) break;
        TRY(add_line(line));
        text.remove_prefix(std::min(line.size() + 1, text.size()));
      }
      TRY(flush_records());
      input.erase(0, input.size() - text.size());
    }
    return {};
  }

  std::uint64_t get_acknowledged_count() const { return acknowledged_count_; }

 private:
  // line must stay valid until the next flush_records.
  Result<> add_line(std::string_view line) {
    partition::Record record{.timestamp = std::chrono::system_clock::now().time_since_epoch() / 1ms,
                             .value = line};
    const std::size_t key_size = line.find(key_separator_);
    if (!key_separator_.empty() && key_size != std::string_view::npos) {
      record.key = line.substr(0, key_size);
      record.value = line.substr(key_size + key_separator_.size());
    }
    const std::size_t size = line.size() + kRecordOverhead;
    if (!record.key && !has_room(choose_partition(record), size)) ++keyless_batch_count_;
    if (!has_room(choose_partition(record), size)) TRY(flush_records());
    const std::int32_t index = choose_partition(record);
    const auto [batch_size, is_new] = batch_sizes_.try_emplace(index, kBatchOverhead);
    batch_size->second += size;
    pending_size_ += is_new ? batch_size->second : size;
    pending_records_[index].push_back(std::move(record));
    return {};
  }

  std::int32_t choose_partition(const partition::Record& record) const {
    const std::uint64_t hash =
        record.key ? hash_key(*record.key) : producer_.get_producer_id() + keyless_batch_count_;
    return fixed_partition_.value_or(hash % partition_count_);
  }

  bool has_room(std::int32_t index, std::size_t size) const {
    const auto found = batch_sizes_.find(index);
    return pending_size_ < kMaxPendingSize &&
           (found == batch_sizes_.end() || found->second + size <= max_batch_size_);
  }

  Result<> flush_records() {
    if (pending_records_.empty()) return {};
    TRY(producer_.append_records(pending_records_));
    for (const auto& [index, records] : pending_records_) acknowledged_count_ += records.size();
    pending_records_.clear();
    batch_sizes_.clear();
    pending_size_ = 0;
    ++keyless_batch_count_;
    return {};
  }

  KafkaClient client_;
  const Arguments& arguments_;
  std::string topic_ = arguments_.get_text("TOPIC");
  std::string key_separator_ = arguments_.get_text("--key-separator");
  std::optional<std::int32_t> fixed_partition_;
  std::int32_t partition_count_ = 0;
  std::size_t max_line_size_ = 0;
  std::size_t max_batch_size_ = 0;
  Producer producer_{client_, topic_};
  PartitionRecords pending_records_;
  // Upper bounds of the encoded sizes of pending_records_, by partition and in total.
  std::map<std::int32_t, std::size_t> batch_sizes_;
  std::size_t pending_size_ = 0;
  std::uint64_t keyless_batch_count_ = 0;
  std::uint64_t acknowledged_count_ = 0;
};

Result<> run_produce(const Arguments& arguments) {
  LineProducer producer(TRY(KafkaClient::create_client(arguments)), arguments);
  TRY(producer.start_session());
  const Result<> result = producer.copy_standard_input();
  if (result) return {};
  return make_error(result.error().code, "{}; the first {} lines were acknowledged",
                    result.error().message, producer.get_acknowledged_count());
}

}  // namespace

Command make_produce_command() {
  return {"produce", "Append each line of standard input to a topic.",
          join_options({make_positional("TOPIC", "The topic."),
                        {"--partition", "Append to this partition only.", ValueType::kInteger},
                        {"--key-separator",
                         "The text before the first separator is the key, which selects the "
                         "partition as in the Java client."}},
                       make_kafka_options()),
          run_produce};
}

}  // namespace vrlog::cli
