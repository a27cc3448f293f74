layercast_part(layout USES layercast::base OpenSSL::Crypto tomlplusplus::tomlplusplus)
