layercast_part(feed USES layercast::node layercast::results)
