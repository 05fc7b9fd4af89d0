#pragma once

// Every translation unit must configure toml++ in the same way.
#define TOML_HEADER_ONLY 1
#define TOML_EXCEPTIONS 0
#include <toml++/toml.h>
