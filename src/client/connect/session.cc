#include "wick/session.h"

#include "client/claims/claims.h"
#include "client/files/file_cache.h"
#include "client/leases/leases.h"
#include "client/leases/permits.h"
#include "client/locate/locator.h"
#include "client/names/instance_fences.h"
#include "client/names/name_cache.h"
#include "client/names/trails.h"

namespace wick {

Result<std::unique_ptr<Session>> Session::open(Loop& loop, const ClusterAddress& cluster,
                                               const SessionOptions& options) {
  return open(WICK_TRY(Kernel::open(loop, options.address)), cluster, options);
}

std::unique_ptr<Session> Session::open(std::unique_ptr<Kernel> kernel, const ClusterAddress& cluster,
                                       const SessionOptions& options) {
  std::unique_ptr<Session> session(new Session);
  session->options_ = options;
  session->instances_ = std::make_shared<InstanceFences>();
  session->background_ = std::make_unique<Threads>(kernel->loop());
  session->kernel_ = std::move(kernel);
  session->locator_ = Locator::create(*session->kernel_, cluster);
  if (options.pass) session->locator_->present(*options.pass);
  session->locator_->present_attempt(options.attempt);
  session->leases_ = std::make_shared<Leases>(*session);
  session->claims_ = std::make_shared<Claims>(*session);
  session->permits_ = Permits::create(*session);
  session->name_cache_ = NameCache::create(*session);
  session->trails_ = std::make_shared<Trails>();
  session->file_cache_ = FileCache::create(*session);
  return session;
}

Session::~Session() {
  if (leases_) leases_->stop();
}

void Session::leave() {
  leases_->give_up();
  claims_->leave();
  if (const auto& bequeath = locator_->points().bequeath) bequeath();
}

}  // namespace wick
