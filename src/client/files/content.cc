#include "client/files/content.h"

#include "platform/encoding.h"

namespace wick::files {
namespace {

struct Head {
  uint8_t format;  // One less than the number of places that follow.
  BlobId blob;
  Hash root;
  Tag tag;
};
static_assert(sizeof(Head) == 65);

}  // namespace

BlobId blob_of(std::string_view upload_secret) {
  BlobId blob;
  std::copy_n(sha256(upload_secret).begin(), blob.size(), blob.begin());
  return blob;
}

Places without(Places places, ServerId server) {
  places.erase(std::remove(places.begin(), places.end(), server), places.end());
  return places;
}

Result<Content> Content::parse(std::string_view bytes) {
  const size_t copies = bytes.empty() ? 0 : size_t{1} + static_cast<uint8_t>(bytes.front());
  if (copies < kCopies || copies > kMostCopies || bytes.size() != sizeof(Head) + copies * sizeof(uint32_t)) {
    return fail(Code::invalid, "the file's description is not one that this release can read");
  }
  Head head;
  std::memcpy(&head, bytes.data(), sizeof head);
  bytes.remove_prefix(sizeof head);
  Content content{head.blob, head.root, head.tag};
  while (const auto place = take_big_endian<uint32_t>(bytes)) content.places.push_back(*place);
  return content;
}

std::string Content::wire() const {
  WICK_CHECK(places.size() >= kCopies);
  const Head head{static_cast<uint8_t>(places.size() - 1), blob, root, tag};
  std::string bytes(reinterpret_cast<const char*>(&head), sizeof head);
  for (const ServerId place : places) append_big_endian<uint32_t>(bytes, place);
  return bytes;
}

Result<File> file_from(const proto::FileDescription& description) {
  return File{WICK_TRY(Capability::from_wire(description.capability())), description.size(),
              description.content()};
}

proto::FileDescription describe(const File& file) {
  proto::FileDescription description;
  description.set_capability(file.capability.wire());
  description.set_size(file.size);
  description.set_content(file.content);
  return description;
}

}  // namespace wick::files
