layercast_part(store USES layercast::node)
