#include "bench/history/record_value.h"

#include <boost/endian/conversion.hpp>

#include "base/checksum.h"

namespace vrlog::bench {
namespace {

constexpr std::size_t kProducerPosition = 4;
constexpr std::size_t kSequencePosition = 12;
constexpr std::size_t kTimePosition = 16;

std::uint32_t compute_record_checksum(std::uint32_t partition, Bytes key, Bytes value) {
  const Checksum seed = compute_checksum(key, Checksum(partition));
  return static_cast<std::uint32_t>(compute_checksum(value.subspan(kProducerPosition), seed).value);
}

std::uint32_t truncate_time(Timestamp time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

}  // namespace

void write_record_header(const RecordIdentity& identity, Bytes key, MutableBytes value) {
  boost::endian::store_little_u64(&value[kProducerPosition], identity.producer);
  boost::endian::store_little_u32(&value[kSequencePosition], identity.sequence);
  boost::endian::store_little_u32(&value[kTimePosition], truncate_time(identity.scheduled_time));
  boost::endian::store_little_u32(value.data(),
                                  compute_record_checksum(identity.partition, key, value));
}

std::optional<RecordIdentity> parse_record(std::uint32_t partition, Bytes key, Bytes value,
                                           Timestamp now) {
  using boost::endian::load_little_u32;
  if (value.size() < kMinRecordSize ||
      load_little_u32(value.data()) != compute_record_checksum(partition, key, value)) {
    return std::nullopt;
  }
  const std::chrono::microseconds age(
      static_cast<std::int32_t>(truncate_time(now) - load_little_u32(&value[kTimePosition])));
  return RecordIdentity{.producer = boost::endian::load_little_u64(&value[kProducerPosition]),
                        .partition = partition,
                        .sequence = load_little_u32(&value[kSequencePosition]),
                        .scheduled_time = now - age};
}

}  // namespace vrlog::bench
