#pragma once

#include <sys/types.h>

#include <string>

namespace vrlog::node {

// Returns the directory on tmpfs in which the nodes of user keep their witnesses.
std::string get_witness_directory(uid_t user);

}  // namespace vrlog::node
