#include "wick/session.h"

#include "client/file_cache.h"
#include "client/leases.h"
#include "client/locator.h"
#include "client/name_cache.h"
#include "client/permits.h"
#include "client/trails.h"

namespace wick {

Result<std::unique_ptr<Session>> Session::open(Loop& loop, const ClusterAddress& cluster,
                                               const SessionOptions& options) {
  std::unique_ptr<Session> session(new Session);
  session->options_ = options;
  session->background_ = std::make_unique<Threads>(loop);
  session->kernel_ = WICK_TRY(Kernel::open(loop, options.address));
  session->locator_ = Locator::create(*session->kernel_, cluster);
  session->leases_ = std::make_shared<Leases>(*session);
  session->permits_ = Permits::create(*session);
  session->name_cache_ = NameCache::create(*session);
  session->trails_ = std::make_shared<Trails>();
  session->file_cache_ = FileCache::create(*session);
  return session;
}

Session::~Session() {
  if (leases_) leases_->stop();
}

void Session::leave() { leases_->give_up(); }

}  // namespace wick
