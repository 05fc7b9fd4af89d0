#include "node/process/build_info.h"

#include <link.h>

#include "base/buffer.h"

namespace vrlog::node {
namespace {

constexpr std::size_t kBuildIdSize = 8;

std::size_t align_note_size(std::size_t size) { return (size + 3) / 4 * 4; }

// The first object that dl_iterate_phdr visits is the executable.
int read_build_id(dl_phdr_info* executable, std::size_t /*size*/, void* output) {
  for (const ElfW(Phdr) & segment : std::span(executable->dlpi_phdr, executable->dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
    const auto* start = reinterpret_cast<std::uint8_t*>(executable->dlpi_addr + segment.p_vaddr);
    for (const std::uint8_t* position = start; position < start + segment.p_memsz;) {
      const auto& note = *reinterpret_cast<const ElfW(Nhdr)*>(position);
      const std::uint8_t* content = position + sizeof(note) + align_note_size(note.n_namesz);
      if (note.n_type == NT_GNU_BUILD_ID && note.n_descsz >= kBuildIdSize) {
        *static_cast<std::string*>(output) =
            fmt::format("{:02x}", fmt::join(content, content + kBuildIdSize, ""));
      }
      position = content + align_note_size(note.n_descsz);
    }
  }
  return 1;
}

}  // namespace

BuildInfo get_build_info() {
  BuildInfo build{.version = VRLOG_VERSION};
  ::dl_iterate_phdr(read_build_id, &build.id);
  CHECK(!build.id.empty(), "the executable was linked without --build-id");
  return build;
}

}  // namespace vrlog::node
