#include "servers/catalogue/permit_primer.h"

#include "client/files/content.h"
#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"

namespace wick::files {
namespace {

// Commits that come faster are copying files in, and nobody is waiting to read each.
constexpr Duration kLoneGap = 5ms;
constexpr Duration kPatience = 100ms;
constexpr size_t kMostCalls = 32;

}  // namespace

void PermitPrimer::announce(const Capability& file, std::string_view description) {
  const Result<Content> content = Content::parse(description);
  if (!content) return;
  if (gathered_.empty()) {
    const Instant now = session_.loop().now();
    if (now < std::exchange(last_saved_, now) + kLoneGap || threads_.size() >= kMostCalls) return;
    threads_.spawn([this] { tell_holders(); });
  }
  for (const ServerId place : content->places) {
    if (std::vector<Capability>& files = gathered_[place]; files.size() < kMostExpected)
      files.push_back(file);
  }
}

void PermitPrimer::tell_holders() {
  for (const auto& [place, files] : std::exchange(gathered_, {})) {
    const proto::ServerRecord* holder = find_server(*session_.locator().known(), place);
    const Result<Port> port = Port::from_wire(holder == nullptr ? std::string() : holder->port());
    if (!port) continue;
    proto::ExpectRequest request;
    for (const Capability& file : files) request.add_files(file.wire());
    threads_.spawn([this, request, via = Via{session_.loop().now() + kPatience, *port}] {
      std::ignore = proto::StorageStub(session_.kernel()).expect(pass_, request, via);
    });
  }
}

}  // namespace wick::files
