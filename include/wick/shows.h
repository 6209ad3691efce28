// Shows: a tree that each of its members has at /shows/SHOW. A role is a capability in a link that only that
// member was given, so it can be taken back by itself.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "wick/names.h"

namespace wick {

// The values are the rights that each has.
enum class ShowRole : uint8_t { viewer = kRead, artist = kRead | kWrite, lead = kRead | kWrite | kDestroy };

std::string_view show_role_name(ShowRole role);
Result<ShowRole> parse_show_role(std::string_view name);

struct Show {
  std::string name;
  Capability top;
  ShowRole role = ShowRole::viewer;
};

struct ShowMember {
  std::string user;
  uint64_t account = 0;
  ShowRole role = ShowRole::viewer;
  std::string path;  // From the top to the one folder that they have, or empty.
};

class Shows {
 public:
  explicit Shows(const Client& client) : client_(client) {}

  // For an administrator. A folder that is at /shows/SHOW already becomes the show, with all that is in it.
  Result<void> create(std::string_view show);
  // Those of which this login has the whole.
  Result<std::vector<Show>> list();
  Result<Show> find(std::string_view show);
  // By name.
  Result<std::vector<ShowMember>> members(std::string_view show);

  // The rest are for a lead. Unless this only adds to what the user had, it first does as `revoke`.
  Result<void> grant(std::string_view show, std::string_view user, ShowRole role, std::string_view path = {});
  // Ends all that the user has got through the show. What they have saved stays.
  Result<void> revoke(std::string_view show, std::string_view user);
  // Only leads can then change the target or anything below it, or move a folder above it. Both are one
  // change for each folder.
  Result<void> reserve(const Target& target);
  Result<void> release(const Target& target);

 private:
  Client client_;
};

}  // namespace wick
