#pragma once

#include <list>

#include "io/linux/descriptor.h"
#include "io/linux/tls_session.h"
#include "io/network.h"

namespace vrlog::io {

// All the state of a connection. Every Socket of a Linux event loop has this type.
struct LinuxSocket final : Socket {
  Descriptor descriptor;
  StreamKind kind = StreamKind::kClient;
  // Null for plaintext.
  std::unique_ptr<TlsSession> tls;
  // Plaintext that no handler has consumed.
  BufferBuilder input;
  // Bytes that the kernel has not accepted, already encrypted.
  std::list<Buffer> output;
};

}  // namespace vrlog::io
