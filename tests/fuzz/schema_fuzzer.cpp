// Decodes the input as any stored or sent type, in any format version. The first three bytes select
// the type, the version and a valid sample, and the others are XORed onto that sample.
#include "format/catalog.h"
#include "node/schemas.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vrlog;
  constexpr std::size_t kSelectorSize = 3;
  static const format::Catalog kCatalog = node::make_catalog();
  if (size < kSelectorSize) return 0;
  const auto& schemas = kCatalog.get_schemas();
  const auto& [name, schema] = *std::next(schemas.begin(), data[0] % std::ssize(schemas));
  const format::VersionRange versions = format::kSupportedVersions;
  const FormatVersion version = versions.min + (data[1] % (versions.max - versions.min + 1));
  if (!schema.exists_in(version)) return 0;

  const std::vector<Buffer> samples = schema.encode_samples(version);
  // One selector value more than there are samples stands for an empty one.
  const std::size_t sample_index = data[2] % (samples.size() + 1);
  const Bytes sample = sample_index < samples.size() ? Bytes(samples[sample_index]) : Bytes();
  std::vector<std::uint8_t> bytes(data + kSelectorSize, data + size);
  bytes.resize(std::max(bytes.size(), sample.size()));
  std::ranges::transform(sample, bytes, bytes.begin(), std::bit_xor<std::uint8_t>());

  const Buffer body = Buffer::copy_from(bytes);
  if (const Result<Buffer> reencoded = schema.reencode_body(body, version)) {
    CHECK(std::ranges::equal(Bytes(*reencoded), bytes), "decoding type={} is not exact", name);
    CHECK(schema.dump_body(body, version), "type={}", name);
  }
  return 0;
}
