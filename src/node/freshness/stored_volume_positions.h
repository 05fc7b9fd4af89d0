#pragma once

#include "storage/data_directory.h"

// The file in which a volume keeps its WAL positions from a boot without proof until the node has
// registered. A registration changes the stored metadata, which makes the file void, so no release
// needs to know or remove it. See journal/design/volume-positions.md.
namespace vrlog::node {

// first is the directory with the current node files. Lowers positions, which are those of the
// files of directory, to the stored ones, and stores them for the next boot. Returns false, and
// changes nothing, if no check of the volume is outstanding. Blocks.
bool pin_volume_positions(io::Disk& disk, const storage::DataDirectory& directory,
                          const storage::DataDirectory& first,
                          std::vector<storage::WalPosition>& positions);

}  // namespace vrlog::node
