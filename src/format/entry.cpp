#include "format/entry.h"

namespace vrlog::format {
namespace {

Result<Entry> decode_entry(Frame frame) {
  EntryContent content = TRY(decode_frame<EntryContent>(frame));
  return Entry{std::move(content), frame.envelope.checksum, frame.envelope.version,
               std::move(frame.bytes)};
}

}  // namespace

Entry make_entry(const EntryContent& content, FormatVersion version) {
  Buffer bytes = encode_frame(content, version);
  const Envelope envelope = parse_envelope(bytes).value();
  return decode_entry({.envelope = envelope, .bytes = std::move(bytes)}).value();
}

Result<Entry> parse_entry(const Buffer& bytes, VersionRange readable_versions) {
  return parse_frame(bytes, readable_versions).and_then(decode_entry);
}

}  // namespace vrlog::format
