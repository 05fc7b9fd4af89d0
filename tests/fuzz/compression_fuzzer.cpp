// The input is a codec, a size limit, one byte to overwrite, and a text. The compression libraries
// are not instrumented, so the target damages a valid stream instead of searching for one.

#include "partition/compression.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vrlog;
  using namespace vrlog::partition;
  constexpr std::size_t kParameterSize = 4;
  if (size <= kParameterSize) return 0;
  const auto compression = static_cast<Compression>(data[0] % 5);
  const std::size_t max_size = std::size_t{data[1]} * 4;
  const Bytes text = Bytes(data, size).subspan(kParameterSize);

  BufferBuilder stream;
  stream.append(compress_bytes(compression, text));
  const Result<Buffer> intact = decompress_bytes(compression, stream, max_size);
  CHECK(text.size() <= max_size ? intact && std::ranges::equal(*intact, text) : !intact);

  stream.data()[data[2] % stream.size()] = data[3];
  for (const Bytes input : {Bytes(stream), text}) {
    const Result<Buffer> output = decompress_bytes(compression, input, max_size);
    CHECK(!output || output->size() <= max_size);
  }
  return 0;
}
