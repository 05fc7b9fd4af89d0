#include <absl/strings/str_split.h>
#include <unistd.h>

#include "cli/commands.h"
#include "cli/kafka/producer.h"

namespace vrlog::cli {
namespace {

// A batch of the shortest lines of one read stays below the broker's limit.
constexpr std::size_t kReadSize = 64 << 10;
constexpr std::size_t kMaxLineSize = 1'000'000;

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
    if (arguments_.has_value("--partition")) {
      fixed_partition_ = TRY(client_.resolve_position(topic_, arguments_, "0")).begin()->first;
    }
    return producer_.acquire_producer_id();
  }

  Result<> copy_standard_input() {
    std::string input;
    std::string chunk(kReadSize, '\0');
    while (const ssize_t size = read(STDIN_FILENO, chunk.data(), chunk.size())) {
      if (size < 0) return make_error(ErrorCode::kIo, "standard input: {}", std::strerror(errno));
      input.append(chunk, 0, size);
      if (std::min(input.find('\n'), input.size()) > kMaxLineSize) {
        return make_error(ErrorCode::kInvalidArgument, "line {} exceeds the limit of {} bytes",
                          acknowledged_count_ + 1, kMaxLineSize);
      }
      for (std::size_t end = input.find('\n'); end != std::string::npos; end = input.find('\n')) {
        // A long line gets a batch of its own.
        if (end < kReadSize) end = input.rfind('\n');
        TRY(append_lines(std::string_view(input).substr(0, end)));
        input.erase(0, end + 1);
      }
    }
    return input.empty() ? Result<>() : append_lines(input);
  }

  std::uint64_t get_acknowledged_count() const { return acknowledged_count_; }

 private:
  Result<> append_lines(std::string_view text) {
    const std::int64_t timestamp = std::chrono::system_clock::now().time_since_epoch() / 1ms;
    const std::uint64_t keyless_hash = producer_.get_producer_id() + batch_count_++;
    std::map<std::int32_t, std::vector<partition::Record>> batches;
    std::uint64_t line_count = 0;
    for (const auto piece : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
      const std::string_view line(piece.data(), piece.size());
      partition::Record record{.timestamp = timestamp, .value = line};
      const std::size_t key_size = line.find(key_separator_);
      if (!key_separator_.empty() && key_size != std::string_view::npos) {
        record.key = line.substr(0, key_size);
        record.value = line.substr(key_size + key_separator_.size());
      }
      const std::uint64_t hash = record.key ? hash_key(*record.key) : keyless_hash;
      batches[fixed_partition_.value_or(hash % partition_count_)].push_back(record);
      ++line_count;
    }
    for (const auto& [partition, records] : batches)
      TRY(producer_.append_records(partition, records));
    acknowledged_count_ += line_count;
    return {};
  }

  KafkaClient client_;
  const Arguments& arguments_;
  std::string topic_ = arguments_.get_text("TOPIC");
  std::string key_separator_ = arguments_.get_text("--key-separator");
  std::optional<std::int32_t> fixed_partition_;
  std::int32_t partition_count_ = 0;
  Producer producer_{client_, topic_};
  std::uint64_t batch_count_ = 0;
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
