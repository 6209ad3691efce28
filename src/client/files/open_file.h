// A saved file whose description has been parsed.
#pragma once

#include "client/files/chunk_cache.h"
#include "client/files/content.h"

namespace wick::files {

struct OpenFile {
  Capability capability;
  uint64_t size = 0;
  Content content;

  static Result<OpenFile> from(const File& file) {
    if (file.size > kMaxFileSize) return fail(Code::invalid, "the file's description has an impossible size");
    return OpenFile{file.capability, file.size,
                    file.size == 0 ? Content() : WICK_TRY(Content::parse(file.content))};
  }

  TreeShape shape() const { return TreeShape(size); }
  ChunkKey key(Position position) const { return {capability.object, size, content.root, position}; }
  // Says which holder is asked first. It is the same on every node.
  uint64_t turn(uint64_t chunk) const { return capability.object + chunk; }

  proto::ChunkRequest request_for(const Hash& hash) const {
    proto::ChunkRequest request;
    request.set_capability(capability.wire());
    request.set_blob(std::string(view_of(content.blob)));
    request.set_tag(std::string(view_of(content.tag)));
    request.set_hash(std::string(view_of(hash)));
    return request;
  }
};

}  // namespace wick::files
