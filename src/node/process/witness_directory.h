#pragma once

#include <sys/types.h>

#include <string>

#include "format/version.h"

namespace vrlog::node {

// Returns the directory on tmpfs in which the nodes of user keep their witnesses.
std::string get_witness_directory(uid_t user);

// Deletes the witnesses of data_directory that no process has open. Once a build that keeps none
// uses the directory, they would prove a snapshot from before that time current. Best effort.
void discard_unused_witnesses(const std::string& data_directory);

}  // namespace vrlog::node
