#include "cli/mirror/rdkafka.h"

#include <dlfcn.h>

namespace vrlog::cli {

Result<> load_rdkafka() {
  void* const library = dlopen("librdkafka.so.1", RTLD_NOW);
  bool is_loaded = library != nullptr;
  const auto load_function = [&]<typename Function>(Function*& function, const char* name) {
    if (is_loaded) function = reinterpret_cast<Function*>(dlsym(library, name));
    is_loaded = function != nullptr;
  };
#define VRLOG_LOAD_FUNCTION(name) load_function(rdkafka::rd_kafka_##name, "rd_kafka_" #name);
  VRLOG_RDKAFKA_FUNCTIONS(VRLOG_LOAD_FUNCTION)
#undef VRLOG_LOAD_FUNCTION
  if (is_loaded) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "this command needs librdkafka 2.0 or later (Debian package librdkafka1): {}",
                    dlerror());
}

}  // namespace vrlog::cli
