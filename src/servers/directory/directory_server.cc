#include "servers/directory/directory_server.h"

#include <deque>

#include "servers/directory/cache_service.h"
#include "servers/directory/change_service.h"
#include "servers/directory/claims/claim_service.h"
#include "servers/directory/custody_service.h"
#include "servers/directory/directory_service.h"
#include "servers/directory/inventory_service.h"
#include "servers/directory/machine.h"
#include "servers/directory/mending_service.h"
#include "servers/directory/moved_files.h"
#include "servers/directory/peer_service.h"
#include "servers/directory/records.schema.h"
#include "servers/directory/search_service.h"
#include "servers/directory/sharing.h"
#include "servers/directory/shows/show_service.h"
#include "servers/directory/snapshots/cutter.h"
#include "servers/directory/snapshots/release.h"
#include "servers/directory/snapshots/snapshot_service.h"
#include "servers/directory/space_service.h"
#include "servers/directory/sweeper.h"
#include "servers/directory/totals/accounts.h"
#include "servers/directory/totals/totals_service.h"

namespace wick {
namespace directory {
namespace {

struct HostedGroup {
  HostedGroup(ServerContext& context, Catalogue& catalogue, Grants& grants, GroupId id)
      : names(context, catalogue, grants, id) {
    Group& group = names.group();
    group.add_machine(MachineId::directory, machine, schema_of<stored::DirectoryCommand>);
    group.add_service(service);
    group.add_service(peers);
    group.add_service(cache);
    group.add_service(claims);
    group.add_service(search);
    group.add_service(space);
    group.add_service(mending);
    group.add_service(custody);
    group.add_service(inventory);
    group.add_service(changes);
    group.add_service(cutter);
    group.add_service(snapshots);
    group.add_service(shows);
    group.add_service(totals);
    group.set_finisher(std::bind_front(&DirectoryService::finish, &service));
    group.while_leading([this] { finish_revocations(names); });
    group.while_leading([this] { names.recalls().recall_contested(); });
    group.while_leading([this] { names.recalls().recall_forgotten(); });
    group.while_leading([this] { coordinator.settle_transactions(); });
    group.while_leading([this] { coordinator.release_strays(); });
    group.while_leading([this] { sweep(names); });
    group.while_leading([this] { fence_forgotten_movers(names); });
    group.while_leading([this] { search.keep_searches(); });
    group.while_leading([this] { release_cuts(names); });
    group.while_leading([this] { release_copies(names); });
    group.while_leading([this] { snapshots.follow_schedules(); });
    group.while_leading([this] { reporter.run(); });
    group.while_leading([this] { accounts.keep_reporting(); });
    group.while_leading([this] { names.limits().keep_telling(); });
    if (id == kFirstNameGroup) group.while_leading([this] { cutter.run_rounds(); });
  }

  NameGroup names;
  Machine machine{names};
  Coordinator coordinator{names};
  DirectoryService service{names, coordinator};
  PeerService peers{names};
  CacheService cache{names};
  ClaimService claims{names};
  SearchService search{names};
  SpaceService space{names};
  MendingService mending{names, coordinator};
  CustodyService custody{names, coordinator};
  InventoryService inventory{names, coordinator};
  ChangeService changes{names};
  Cutter cutter{names};
  SnapshotService snapshots{names, coordinator, service.placement()};
  ShowService shows{names, coordinator};
  Reporter reporter{names};
  Accounts accounts{names};
  TotalsService totals{names, reporter};
};

struct DirectoryServer : Hosted {
  explicit DirectoryServer(const ServerContext& context) : grants(context) {}

  Grants grants;
  std::deque<HostedGroup> groups;
};

}  // namespace
}  // namespace directory

std::unique_ptr<Hosted> host_directories(ServerContext& context, Catalogue& catalogue) {
  // Prometheus sees no rise in a counter that first appears at 1.
  for (const char* name :
       {"quota_trees_over", "quota_refusals_total", "totals_rounds_total", "show_members_admitted_total",
        "show_members_removed_total", "show_changes_refused_total"})
    context.loop().counter(name);
  auto server = std::make_unique<directory::DirectoryServer>(context);
  for (GroupId id = kFirstNameGroup; id < kMostGroups; ++id)
    server->groups.emplace_back(context, catalogue, server->grants, id);
  return server;
}

}  // namespace wick
